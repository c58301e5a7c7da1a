# The guides and the gateway, by a new tester

A model tester that had not seen the project read the guides without the source, and ran their commands. It then read the gateway's code, and tested it as separate processes. All results are measured.

## Guides

The tester ran the devnet page, the SDK's first example, `guard check` and the runbook's dispute itself. The `sh` blocks of the member, banking, gateway and operator guides ran through `testing/guides`.

| Problem | Change |
|---|---|
| Two of the devnet page's three `swap` commands failed in sequence | A sequence that works |
| Its first block ran clients after a command that does not return | Two blocks |
| The hold, group and net examples reused an earlier creation time. An order with a time of 6 minutes ago expired | Each takes the current time |
| The runbook could not be rehearsed | A devnet with the faulty executor |
| Member, order, leg, issuer, executor, primary, cross-check, stake, observer, directory and Q1 to Q3 came before their definitions | Defined at their first use |
| The SDK's page had no virtual environment, and its second example no imports | Added |
| The gateway guide omitted the approver's token, the escaping of `+`, and that `CtrlSum` is unchecked | Added |

Not run: the systemd units, the container, a remote signer, a spare, PKCS#11, `pip install`, and a devnet on separate machines.

## Gateway

| Tried | Result |
|---|---|
| pacs.008 with a byte order mark and CRLF, in UTF-16 and ISO-8859-1, with prefixes, CDATA, a padded amount, or inside a SWIFT envelope | Paid. Six were resent in plain UTF-8, and got ACSC without a second payment |
| Undeclared ISO-8859-1, two root elements, a trailing Ctrl-Z, a time without an offset, version 02, an upper-case UETR | HTTP 400 with the cause |
| The amount `+12.50`; a file saved 10 minutes earlier; a wrong `CtrlSum` and total | AM12; AB03; paid |
| pacs.028 and resends with contradicting identifiers | [2040](../bugs/2040-status-request-confirms-another-payment.md), [2041](../bugs/2041-resent-return-with-a-branch-code.md) |
| Six concurrent returns of 5.00 of 12.50, then 2.50 and 0.01; a return of a return | Exactly 12.50 was returned; NOOR |
| A return that replaces a rejected one | [2042](../bugs/2042-rejected-return-blocks-its-replacement.md) |
| An approval and a decline at once, at two instances; the payer's token; the other bank's approver | One review won, and the others were refused |
| 19 node routes with the other member's token | No foreign balance, statement or cancel |
| Offers with a third bank's peer certificate | [2043](../bugs/2043-offered-return-reveals-a-pending-payment.md) |

**Kills.** Two banks had two instances each, PostgreSQL, member tokens, two currencies and a payee that refused a tenth of the ids. For 40 s a random instance was killed about every 3 s.
Twenty clients paid, resent at random instances, and sent three concurrent returns of 40% for each payment. One run had 1,086 ids, and one with the fences of bug 1601 had 1,279.
No final answer changed, both banks agreed on each offered payment, and no third return settled. The balances equalled the answers, and camt.053 had each settled id once.

**Restores** (with fences). For 45 s, the payer's SQLite journal was repeatedly replaced by a copy from 3 to 5 s earlier. Thirty-six clients resent unchanged, with another `created_at`, or also in another currency. A quarter of them used the queue.
None of 702 ids was paid twice, changed its answer, or was paid after a rejection. One id that was resent in another currency and rejected was still pending at the payee over 12 s later. That was not followed up.
By reading, the restored payer signs a cancel for its new sender, which does not prove the outcome of the offered order to a member's token.
