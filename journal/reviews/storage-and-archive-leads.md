# Leads about storage and the archive

Model testers listed these from reading 04284e4. Each was compared with the current code. Only the rows with a bug number have a test.

| Lead | Result |
|---|---|
| Evidence is not fetched from pruning peers | Bug 308 |
| A refused batch pins retention | Bug 322 |
| A settled id reads as `not_received` after damage to a block or an index run | Bug 310. The loader repeats its search after either |
| A node with one checkpoint has floor 1, and skips its archive | Bug 323. The fallback height is at least the top of the last gap, also with `retain_heights` |
| A bad sector in `membership.log` fails every start | Bug 319 |
| A passing 404 removes a volume | Bug 305 |
| An audit of a store with both branches fails | Bugs 809, 900 and 929 |
| A node without its catalog begins a new one | Bugs 306, 835 and 842 |
| Nothing shows a gap in the archive | Bug 838. Without `archive = true`, a gap is reported once, when it is skipped |
| An uploader that makes no progress raises no alert | Bugs 315 and 316 |
| A second gap is abandoned at once | Fixed: a wait ends with the first step that does not continue it |
| Many version 1 receipts keep `known_from` from advancing, or hide a payment | Fixed: a key's scan continues in the next request |
| The release id of an open hold reads as `not_in_history` | Fixed: it is `not_received` |
| `lost+found` in `index/` fails every start | Fixed: directories are ignored |
| `File::open` on a hung mount blocks the uploader without an error | Fixed: it has the timeout of a request |
| A damaged newest block gives a false "older than trust_period_days" | Fixed: the node reads the next older block |
| A fingerprint match in a pruned block makes a new transaction `unknown` | Remains. It is a refusal, and another signing has another id |
| A damaged transition gives a false "conflicts with trusted_header" | Bug 901 |
| One failed request restarts the verification of a volume | Remains. The volume is not pruned meanwhile, and `QledgerArchiveFailing` fires |
| One damaged checkpoint fails the audit of intact blocks | Bug 917 |
| `audit` ignores a block's `proposal` and a checkpoint's certificate | No history depends on either: a range must start with the result of the blocks before it |
| A `.head` file has no parity, and a manifest is not mapped | The other checkpoint or a peer supplies the state. docs/operating/storage.md says so now |
| Damage to an import file is blamed on the executor | Bug 409 |
| The only copy of an unfinalized batch is damaged | Bugs 407, 862 and 902 |
| The store's umask, `http_proxy`, and the mode of the credentials file | Bug 917 |
| A stale `download/checkpoint.partial` | It neither loses nor misstates history, and was not examined |
| Damage during a replay ends the node; `audit` of a data directory ignores `--from-height` | Bug 883 |
| A resend of archived bytes is answered with `unknown` | It is a refusal (AR7). docs/reference/api.md promises the original result only from a block on the node's disk |
| Postings keep only 24 bits of a height | Refuted by reading: they are decoded relative to the first height of a run, which spans fewer |
