# Review of the API, the clients and the SDK

A model-written review of every source line of `crates/{api,schema,client}`, the status page and `sdk/python`, against
`docs/reference/api.md`, the SDK's README, `spec/execution.md`, `spec/formats.md` and the ledger's lookup code. Each fix has a test that
failed without it, except the URL spelling and the stream's block order, which extend other tests.

## Fixed

| Finding | Fix |
|---|---|
| Both clients verified an epoch's last header, which names a new membership, and still accepted later heights from the old keys | That header is accepted only together with its transition |
| After a transition, both kept cached headers and receipts that the former keys had signed for later heights. In Python this gave a false `Expired` | A transition evicts them. Receipt caches are keyed by root or header |
| `/v1/status` and `/v1/halt` answered height 0, below `min_height`, if a state sync closed the ledger during the request | The snapshot's own height is checked |
| The Rust stream accepted a rejected transfer for its recipient, and a receipt beyond the cursor's block | It uses the server's filter, now in `qledger-schema`, and checks the height |
| The Rust stream stayed at a node that sent only comments until the call timed out | It fails over after `request_timeout` |
| A Rust statement page over many blocks could exceed the timeout on every attempt | The page ends after half of the timeout |
| The Rust client sent a token over plain HTTP to any host, and counted two spellings of one URL as two nodes | Refused, as in Python. URLs are compared after parsing |
| With `timeout_s` at most `request_timeout_s`, every Python call started at the same stalled node | An error advances the preferred node |
| Python skipped the proof of expiry if the timeout ended a pass over the nodes | It also runs at the timeout |
| Both clients passed a node's control characters into error messages, in Rust without a length limit | Replaced and bounded |
| The status page showed "no answer" during a state sync, because `/v1/halt` refuses then | The halt report is optional |
| The page's dispute table named every implementation on both sides | It names those with stake |
| `qledger_api_limit_usage` lacked `max_admitting_transactions` | Added |

`client.rs` is split into failover, verified fetches, statements and public reads. New tests cover `max_response_bytes`,
`max_recent_admissions` and the statement workers; each failed with its limit disabled.

## Checked, no defect

- A wait examines each block after its lookup's height, and only the ledger says `expired`. Receipts and the height advance together.
- An account read waits until its state's height is durable. A statement stops at that read's entry count.
- A stream is a cursor over published blocks. The indexed and the scanning path give the same pages.
- CSV and response headers hold only numbers, fixed names and hexadecimal. The page writes text only through `textContent`.

## Left as it is

- Old keys can still deceive a client that has not seen the end of their epoch, and each process starts from genesis. A remedy
  needs a trusted checkpoint as a new option. A forged height also stays in `verified_height`, so reads then time out.
- Refusals have no proof. `refusal_requires_two_nodes_and_no_admission` pins the limit.
- The Rust client returns `not_found` after one pass even if other nodes were unreachable. Python needs every node's denial.
- `/health/live` needs no token, and its failure message can name a local path.
- The `wait_until` helpers of five test crates differ in being synchronous or asynchronous. Sharing eight lines would need a new crate.
