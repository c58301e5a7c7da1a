# What a joining node trusts

## Problem

After all validator keys were rotated, a second network on the former keys could lead a joiner onto its history. Both verify from
genesis. Three faults made it worse: a node with an old disk also verified from genesis; an offer stayed valid after a transition
had refuted it; and a false offer that arrived first made the true one of that height look like a lie.

## Choice

**A trusted header is reached before the replica starts.** The replica accepts blocks by several paths, and filtering each would
spread the rule over consensus. The node instead syncs and commits blocks itself, from the peers that hold the header. One final
check of the ledger gives safety. The filter only saves time.

**Every node compares its history with each peer's,** by a digest of about 80 bytes. Exchanging certified headers instead would move
several gigabytes when 320 validators connect (extrapolated).

| Rejected on paper | Why |
|---|---|
| Stop at every conflict | Anyone with former keys could stop every validator |
| Stop without recording the conflict | After the automatic restart, the false transitions would count as the node's own |
| Believe the majority of peers | Peers cost nothing to create |
| Require a recent header from every node | A launch long after the genesis time, or a restart after a long halt, has none |
| Require one only if peers are far ahead | A false history can be short |

So a validator of the node's own latest membership may start from any age, and other nodes need a block of the last 14 days.

## Wrong guess

The first version discarded refuted offers after handling each event. The true offer was verified within that event, against the
false one, and its peer was suspended. `a_download_is_abandoned_once_a_transition_refutes_its_offer` found this.
