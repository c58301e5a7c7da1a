# Review of the mesh, the executor driver and the node

A model that did not write them read every source line of `crates/{network,execution,node}` against
`spec/{network,executor-protocol}.md`, the operator pages and `deploy/`. It found no wrong answer in the TLS verifier,
the session arbiter, the executor pipe or the effect loop.

| Finding | Outcome |
|---|---|
| Two validators that read slowly held all 32 request permits | N12 and N13; see below |
| Y2's 16 MiB limit was checked after buffering. A query for offers, which goes to every peer, accepted 160 MiB from each: 10 GiB from 64 observers (calculated) | The mesh applies the caller's limit at the header |
| An observer could make another buffer eight blocks of 128 MiB | Only the next height may exceed 16 MiB. Seeds are exempt, so a chain of observers keeps its window |
| One address could hold all observer sessions and permits, and start handshakes at any rate | N14 to N16. Several addresses still can |
| `node check` accepted `network.limits` and a seed's port 0, which `node run` refused | Validated with the configuration |
| A new key file's directory was not synced | Fixed. No test: it needs a power loss |
| Only tests used peer suspension, the mesh's own address overrides and `Program::from_builtin_name` | Removed. `Refusal::Suspended` keeps its tag |
| The validator set, the address check, a semaphore per key and `nice` each existed twice | One of each |
| No test of the admin socket's permissions, SIGTERM, an executor's end with its node, or a flood | Added. Each failed when its guard was removed |
| A batch that is queued from one peer is dropped when another sends it. If the first is then penalized, both copies are lost | Left: the node fetches it again |

## Request permits

The options were compared by calculation, for 320 validators of which 106 are Byzantine, and full blocks of 82 MB.

| Option | Why not |
|---|---|
| Fewer permits per key | One each still lets 32 validators hold all |
| A queue with one entry per peer, and a deadline per response | A full block needs a 10 s deadline. The wait is then 106 / 32 × 10 s = 33 s, above the client's timeout |
| One reserved permit per validator, alone | Memory grows from 2.6 GB to 11 GB, so a denial of sync becomes a crash |
| **A reserved permit, and at most 32 responses above 4 MiB, closing the slowest** | Chosen: 106 more small responses add 0.4 GB |

Closing the oldest transfer instead would let new requests displace an honest one that needs seconds. Closing the
slowest means that 31 other transfers must all be faster than the honest one. Requests still share the sync threads, at
most two queued per peer, so many requests for full blocks delay the others.

A global handshake limit would let anyone lock validators out, and a plain limit per address would slow 320 nodes on one
machine. So a handshake is charged to its address at `accept`, and refunded when it proves a validator's key.

One address now gets six of the eight observer permits, so `eight_requests_run_in_parallel_and_reuse_their_connections`,
which tests the client's pool, uses a validator as its client.
