# Bug 896: `swap --config` on an isolated validator skips the check for stopped validators

A model reviewer found it by reading the fix of bug 875.

**How it showed.** On a validator that reached no peer while the others finalized blocks, `swap --config` exited with 0 without knowing who votes.

**Cause.** The socket and the API each had their own check. The socket's took the state `halted`, and connected validators without a quorum, for a halt of the network.
Both also skipped the check whenever the current prevotes had two results, as with one failing executor on a live chain.

**Fix.** The admin status has the assessment of `/v1/halt`, and both paths share one check. It is skipped only if the chain has stopped, or if the swap moves no stake.

**Test.** `test_swap_through_the_socket_of_an_isolated_validator_is_refused`.

**Cost.** A swap to another implementation on a syncing, stalled or isolated node needs `--allow-no-quorum`, also if the network has in fact halted.
