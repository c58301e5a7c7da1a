# Bug 3241: a validator that loses its signer drops accepted transfers while its peers sync slowly

Open. Found by a model, in runs of the test of bug 975 after the fix of [bug 3240](3240-signer-request-has-no-deadline.md).

**How it showed** (measured). Under injected stalls of up to 0.6 s, 1 of 15 runs lost 51 of 106 `pending` transfers. Without stalls, but with 120 ms added to every sync of all processes, 2 of 3 runs lost 96 of 105 and 67 of 91.
No transfer was reported as settled, so a sender that resends loses nothing.

**Cause** (from the code, not traced). The node has 2 s between its first failed signature and leaving the mesh. A peer refuses forwards for 5 s after a sync of over 0.1 s (C27).
If all peers do, the transfers stay in the node's memory, and its shutdown drops them.

**Options** (not tried). A peer could accept the forwards of a validator that cannot sign, or the node could store its intake at a shutdown.

**Test.** None yet. A variant of the test of bug 975 that delays only the peers' syncs, from the signer's pause on, lost nothing in 3 runs on starved cores, with at most 45 accepted transfers.
