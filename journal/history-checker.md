# The history checker

**Problem.** The scenarios' judge shares its types, quorum rule and executor with the node, so a misreading of the specification
would pass both. The independent check must also handle 27M transfers in under 8 minutes and 10 GB. Its checks were designed from
`spec/` and `docs/`; the API's and the storage's code was first read to fix the finding below.

## Design

| Choice | Rejected option | Why |
|---|---|---|
| Each signed transaction is stored once, and its reference holds its index | Raw request and response bodies | Computed: 4.75 GB for the submissions, more for resends, and 7.6 GB per node read back. Measured now: 280 bytes per transaction |
| Receipt lists are stored once per distinct content | Only their digests | It saves 2.8 GB, but loses the evidence and the next row |
| Ranges of heights replay in parallel. Each starts from the state that the receipts imply, checked against the certified root | One sequential replay (not built) | The model is plain Python, and the machine is shared |
| Results are compared in numpy, by an 8-byte hash prefix | A dictionary of 27M ids (not built) | A collision, at about 2e-5 per run, gives a false alarm |
| The tests doctor a history recorded from real nodes | A synthetic history | That would share the checker's own misreadings |

Measured on a shared 32-core machine with a load average near 60, with 8 jobs: 1.47M transactions took 10.6 s, and 17.0 s in a
second run. Extrapolated to 27M: 3 to 5 minutes and 7.6 GB.

## Findings

**A receipt above the answer's height (P3).** The first run at 15,000/s (seed 2, 1.47M transactions) failed `finalized_read` 4
times: a binary answer named height 35 and held receipts of block 36. A client that then sent 35 as `min_height` could read a
state without its transfer. The certified state shows a block's keys before the block is published. When a resend raced with its
own key rotation, admission looked those transactions up again at the later height, but kept the first height. The JSON endpoint
hid this by taking the maximum. Raising the height would have been wrong too, because a wait would skip a block for the other
transactions. Admission now reads the keys first, waits for their height only if a key differs, and makes one lookup. The test
`resend_during_its_key_rotation_names_a_height_that_holds_its_receipt` failed at its tenth block before the fix.

**A repeated host got one port twice.** `devnet generate --hosts a,a` gave both nodes port 7300, against its documentation.
Found while setting up the recorder with TLS.

**`pending` or `wrong_key` for an executed transaction (A3, A6).** A 30-minute run (27M transactions) failed `stale_result` 127
times and `refusal` twice. The logs show a state sync before the reported examples: node 2 installed height 320, and then answered
`pending` for a transaction of block 144. The index of unexpired ids was built only from stored blocks, so a miss read as "not
executed". After a key rotation, admission then refused the resend. Answering `unknown` for every miss was rejected, because a
synced node could admit nothing for 1,024 blocks. Scanning the replay window per request was rejected, because its buckets are
unsorted. When it opens or installs a snapshot, the ledger now loads sorted 64-bit prefixes of the buckets whose blocks are not all
stored, at 8 bytes per id until their expiry. A hit without a receipt is `unknown` and is not admitted, and so is an index entry
in a damaged or pruned block. A prefix collision only sends a client to another node. The regression tests are
`state_synced_node_answers_unknown_for_executed_transactions` and `an_unexpired_id_of_a_damaged_block_is_unknown`.

**A dispute without two results (P4).** The same run failed `false_dispute` 389 times. A validator whose executor is slow or
importing prevotes `failed(block)`, and `has_dispute` compared that with the others' results. It now compares only results. The
halt report and the node's executor status still show failures. The regression test is `dispute_requires_two_results_for_one_block`.

## A receipt above its answer's height, on separate machines

Fifteen minutes on 16 machines with power loss gave one `finalized_read` violation in 14M transactions: a waiting submission got a
correct receipt of block 211 in an answer that named height 210. Reading the code gave one path that fits. When a block settled some
waiting transactions and another had expired, the wait stored the receipts and then asked the ledger about the expiry. If that read
failed, as it may while indexes lag after a restart, the wait ended with the receipts and the old height. The verdicts and the height now
change together. The failed read was not reproduced; a unit test checks that a block with an expiry changes nothing before it.

## Long runs at 15,000/s

| Where | Length | Code | Outcome |
|---|---|---|---|
| One machine, 5 validators | 30 min, 27.0M transactions | before `1a42edc` | Failed: a false dispute, and `pending` after a state sync |
| The same seed | 30 min, 27.2M transactions, 192 faults | `d54b930` | Passed, with 7,539 `unknown` answers |
| 16 machines, power loss and partitions | 15 min, 14.0M transactions | `4608022` | Passed |
| The same, other faults | 15 min, 14.0M transactions | `7884310` | Failed: the receipt above its answer's height |
| The same, after that fix | 9 min, 8.1M transactions | `7012056` | Passed |
