# A model tester's check of members' tokens

The tester wrote none of [confidentiality](../confidentiality.md). It read the code, and then tried the likeliest breaks on unchanged programs with `c33fbd14`: four validators as processes, three members, and its own proxies.

## Finds

| Bug | Trigger | Without it | State |
|---|---|---|---|
| [1802](../bugs/1802-refusal-weakens-a-stream.md), a wrong answer | The only listed node answers `forbidden`, and omits a rejection from a stream | The stream has it | Fixed |
| [1804](../bugs/1804-duration-shows-a-foreign-order.md), a leak | 500 forged copies of a guessed order take twice as long if it does not exist | | Fixed |
| [1800](../bugs/1800-member-stream-needs-every-node.md) | A member's stream, with a listed node down | It starts with all nodes up, or with an operator's token | Fixed |
| [1803](../bugs/1803-member-past-balance-needs-last-entry.md) | A past balance or a stream, if the account's last entry is pruned or precedes rule version 4 | They work before pruning, after a later entry, or with an operator's token | Open |
| [1801](../bugs/1801-payee-cannot-view-a-hold.md) | The payee reads an open or a posted hold | It reads the post | Open |

`cutoff supply --asset` also needs an auditor's token while that asset has never been funded, because only the whole table proves that it has no record. That is a case of [1680](../bugs/1680-member-cut-off-needs-an-auditor.md).

## Tried without a find

- `pay` of one file from two machines at once, beside a proxy that answers `forbidden`, uses another member's token, or calls every order expired. Each row was paid once. A Python payment settled beside each proxy too.
- A proxy that replays an old account, or the certified expiry of another order. No client accepted either.
- A halt. With 38% of the stake up, a balance, a receipt and an expiry are verified. With 31% only the receipt is, and the expiry exits with 3, as documented.
- A foreign body with a forged signature, alone and inside the member's own bulk. The results and the API's counters are the same for an existing and an absent order.
- The genesis, a block, the restart report, the evidence, the status, the halt report and the membership show no account's data, as far as inspected. No metric names a member.
- As the payee: `receipt` and `return` of a transfer and of a post, and the link of a received return. `balance`, `statement` and `receipt` with a listed node down.
- A line `NAME TOKEN` of the earlier format, on a chain of rule version 3 without members. The error names the scopes. The token reads as soon as that member is registered, without a reload, and pays after the upgrade.

## Only read

- Both clients check a certificate's root, and count stake under their latest membership, in which a removed validator has none. They refuse a concealed side that is not zero.
- The exports, the server-sent stream and the group bounds of `own=true`. The author's test already searches every route for foreign bytes.
- The released node reloads its tokens file, and takes a line with a new scope for invalid. So change that file only once the node has stopped.

## Not tried

Certificates by a removed validator's key or from an abandoned branch, the web page, the gateway, the Rust library against the proxies other than through the commands, and the released program itself.
