# Review of the commands, the devnet and the load generator

A model that did not write them read every line of `crates/{cli,devnet,load}`, `testing/{guides,harness}` and the member,
auditor, devnet and bench pages.

## Defects

Each has a test in `crates/cli/tests/operations` that failed with the earlier binary.

| Finding | Fix |
|---|---|
| `pay` read `7,1,000` under `to,amount,reference` as amount 1. The field count only catches a split number in a row that has every field | Refused as ambiguous, also in genesis balances |
| An empty journal, such as a failed copy, counted as present. `pay` then **paid every row again**, although the result file existed | An empty journal is a missing one |
| After a refusal, `transfer` deleted the signed file and told the user to resend it. The safe way to a replacement was lost | The file stays until a receipt or expiry |
| `--new-key` and `--validator-key` took small-order keys, for which anyone can sign | Refused. Genesis accounts get a warning for the all-zero key only, because the full check costs a verification per row |
| `swap` proceeded into a halt | Refused without `--allow-no-quorum` |
| `membership approve` signed with any key, and one such approval made the node refuse the change without naming it | Refused offline where genesis decides it; `submit` names and ignores the rest |

Found by reading, and changed without a failing test: `swap` took pending swaps from the first node that answered, and could
suggest a target without a quorum; `membership rotate` accepted the operator key as the validator key (now tested);
`audit --to-height 0` passed; `transfer` did not sync its file's directory.

## Options

Rejected by counterexample, without measurement.

- **Ambiguous amounts.** Refusing only `000` misses `1,250`. Refusing every numeric reference breaks invoice numbers. Taking
  other rows' references as evidence fails for one hand-edited row. So a row is refused only if both readings are valid rows,
  which needs the raw text, because the CSV parser hides quotes. The cost: short unquoted numeric references after the amount are
  refused too. The digits may be followed by a currency (`12,50 EUR`); refusing any text there would break `13 January`.
- **Account ids with a separator.** The amount rule already refused `1,234,500`, and its error now also names the id. `pay` also
  refuses a split id whose second group would be an id or amount with a leading zero (`1,034,5000`), or would follow the last id or
  amount. Still undetected, because each equals an ordinary row: `1,234,5000` (the form of `7,250,20270106`), `1,234,500` under
  `to,reference,amount`, and decimals followed by text that is not just a recognized currency (`12,50 net`).
- **Swaps.** Refusing whenever a printed clause fails would block every operator but the last during a halt, because that
  forecast counts only connected, agreeing validators. The refusal uses the registry's rule instead: all validators together
  must be a quorum. The chaos scenarios use the admin socket directly, and are not affected.
- **Approvals.** Adding the operator keys to the change file would let `approve` decide every case, but released programs refuse
  unknown fields in it.
- **The journal's sync.** A kill keeps the page cache, so the test reads the order of system calls with `strace`. It fails when either
  `fdatasync` of an append is removed.

## Input forms

Measured on 206 re-saved forms of two payment files, an accounts file and a trace: no form was misread. Payment and accounts files accept
every ordinary form except exponents, which may have lost digits. A trace is generated by programs, and keeps its fixed columns.

## Structure

The benchmark's dispatcher and `swap` are split by job. Version and chain checks of files, built-in executor names and the
command tests' helpers each exist once. `genesis_state.rs` keeps its own checkpoint writer, because it writes chunks in parallel.
