# Who names executor programs, and when a build is healthy

## Problem

Five bugs had two causes. `programs.json` in the data directory overrode the configuration, so a lost disk or an old backup changed the program (952, 1069).
And a node inferred health: it blamed implementations by the votes of failed rounds (1026), and trusted any cross-check with fewer than three failures (1164, 1166).

## Decisions

The options were compared by reasoning, and only the chosen ones were built.

**Programs.** The configuration is the only source, and a reload compares build hashes, so a patch at the same path works and a SIGHUP for a certificate restarts no executor.
A start with an old `programs.json` that is still in effect fails instead of warning, because the configured program may be the faulty one.

**Contradiction.** A swap used to discard the old primary, and a disputed block has another hash in each round, so no local result could be compared with the certificate.

| Option | Why not, or its cost |
|---|---|
| Infer it from the votes of failed rounds, as before | Votes name no build. One exception was tried and reverted (bug 1049) |
| Blame a build that differed from a local one that later agreed with the certificate | The final block may lack the trigger, and a cold target gives no comparison |
| Keep the old primary for two heights (chosen) | One more process during the rest of the halt. A build that never finishes the final block stays unjudged |

A node therefore no longer knows that an implementation is faulty unless it has run it. Others' announcements only order the default targets of `swap`.

**Health.** A commit of a certified result is the evidence.

| Option | Why not, or its cost |
|---|---|
| Count every unhealthy cross-check as unusable | A large state's first import would refuse correct swaps, and lower the reported margin. A cold target would stay unchecked |
| Hold every swap until its target is healthy | In a halt, a swap to a cold target would be neither stored nor confirmed during its import |
| Hold it only while the chain advances and the primary is healthy (chosen) | `swap` exits with 3 if the import outlasts it. A named target that hangs does not end a halt, but causes none |

A halt has no commits, so an import and one execution qualify there. That alone would let a standing swap promote a build that crashes at each commit, so builds with a commit go first.

**Not replaced.** C22 still starts another cross-check after three failures, and C23 still counts late and overdue ones. They decide how many processes run, and replacing them by health
would start extra executors after each single crash and during each long import.

**Control groups** (bugs 926 and 1095) were not built: they need a delegated subtree. One seccomp rule closes the shared mappings of bug 926.

## Measurements

`majority-divergence --short`, alternating, on a heavily loaded machine: from the swap to finality took 510, 513 and 75 ms with c2c08686, and 504, 35 and 126 ms with this design.

The code did not shrink, although 500 fewer lines were estimated. Outside `tests/` directories, the change added 597 lines to `crates/` and deleted 598.
The node's and the protocol's crates grew by 65, about the size of the migration of `programs.json`. The reload, the held swap and the fix of bug 1075 are new code.
