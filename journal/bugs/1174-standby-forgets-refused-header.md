# Bug 1174: a failover discards the refusal of an earlier `trusted_header`, and a settled payment is lost

**Closed by the [restart manifest](../restart-manifest.md).** No node stores a refusal, and the signer holds the manifest (G12).
The text below describes the earlier design, whose rules F5 to F8 and tests are gone.

A model tester found it on 1030e087, as a remaining case of bug 1153. 04284e4 kept the payment.

**How it showed** (measured by the tester, 3 of 3 runs). The fork procedure named an earlier block than the kept head, which only an observer had. Only one validator's primary and standby listed it.
The primary refused the header, and the chain halted. Once the primary was stopped, the standby took over, and the validators extended the header.

**Cause** (by reading). The refusal is only in the primary's file `emptied-after-fork`. The standby has no peers until the failover, and its own search finds no later block.
The signer passes on only the addresses of validators (N27), so the standby does not dial the observer. The observer dials the registered address, which is the primary's.

**Open.** The attempt failed, and the other options were too risky for the last change of a release.

| Option | Result |
|---|---|
| Search for 15 s instead of 3 s on a node with a remote signer | Built and removed. The payment was still lost in 3 of 3 runs (measured) |
| Refuse the header on a node that has waited as a standby | Not built. A failover would halt the correct procedure, and a standby that starts after its primary's stop would still extend the header |
| Store the refusal in the signer | Not built. It removes the cause, but changes the signer's protocol and stored data |
| Send the refusal to the other validators | Not built. It needs a new message, and they must store it |

The runbook now says to start emptied standbys after finality has resumed, and to stop standbys before their primaries. That is no fix.

**Test.** `test_bug_1174_*` in `testing/regressions` (extended) is an expected failure.
