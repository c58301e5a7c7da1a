# The signer

Five places decided whether a key could sign. Restoring 80% of the stake with `cp -a` forked the chain, and a second node with a
running validator's key equivocated. Against 63c837c, `copied-disks` fails because restored nodes answer at height 4 after height 7,
and `duplicate-node` fails with evidence on chain (measured, one run per case). Options without figures were reasoned, not built.

## Detecting a copy

| Option | Result |
|---|---|
| Inode and birth time | Misses `cp -a backup/. data/`, which overwrites the file in place |
| Also require equal modification and status change times | Misses a plain `cp` in place. Used for version 1 records |
| Also store a limit on the status change time | Chosen. `chown` and `chmod` are false positives, which cost a longer recovery |

Opening a record used to rewrite it in place. A kill after that would have read as a restore, so opening now replaces the file.

## Rejoining

The old rule adopted the highest lock that peers reported. But a peer could answer without a lock, and then precommit together with
the lost precommit. The signer now waits until every peer has left those rounds. That also removed the test for a halt, and
shortened abstention from two heights to one height and one round.

## The duplicate node

The first idea was to watch certificates for the key's votes. It cannot suffice: the duplicate took the original's connections, so
the original's votes were missing exactly while the duplicate watched. Peers now keep a live session against a second process. A machine
that lost power therefore waits up to the 3 s silence timeout. Watching remains, for an original that returns after a pause.

## The remote key

A delegated key for batches and the mesh would save round trips, but changes a stored format and every peer's checks. The signer
instead signs those two kinds of message, on a connection that never waits for a sync. The replica blocks for one round trip per batch.
That cost was not measured.

## The model check

Three production signers and one Byzantine validator, with two values. Measured on one core of a loaded machine:

| Stakes | Vote rounds | Faults | States | Time | Outcome |
|---|---|---|---|---|---|
| 25 each | 0, 1, 2 | none | 977,252 | 31 s | safe |
| 62/20/11/7 | 0, 2 | each signer restarts | 688,591 | 14 s | safe |
| 55/22/16/7 | 0, 2 | the largest loses its record | 357,209 | 26 s | safe |
| 62/20/11/7 | 0, 2 | the same | 531,037 | 40 s | a double prevote, but no fork |

The last row refuted my guess that a recovery with everyone's answers always prevents equivocation. 62% and a Byzantine 7% sign round
certificates alone, so no honest answer bounds the lost round. Two prevote quorums in one round are then possible, so a lock
now yields only to a quorum of a later round. The first model kept certificate signatures and nonces in its states, and did not
finish in 150 s. The five `testing/defects/signer-*` patches each fail one of these checks.
