# Bug 917: Small bugs of the archive store

A model tester reproduced them on a615e57.

| How it showed | Cause | Fix |
|---|---|---|
| A loopback store's requests and their `Authorization` went to `http_proxy` | The HTTP client's default | No proxy for a loopback endpoint. Other endpoints may need theirs, and keep it |
| A damaged checkpoint part failed the audit of intact blocks | Every checkpoint started a range | It is skipped with a warning, as in [bug 900](900-audit-starts-from-abandoned-checkpoint.md) |
| A credentials file with mode 0644 was accepted silently | No check | The start and `node check` warn. A refusal would stop nodes that follow the guide of 04284e4 |
| An auditor under another user could not read a directory store | The node's umask | New objects get the group's access of a set-group-ID directory. Copying any directory's mode was rejected: the usual 0755 would publish every payment |
| `node check` passed a store that answers 403 | It sent no request | It lists the catalogs. A denial fails, and an outage warns, because a node starts in one. It does not test a write |

**Test.** `testing/system/archive/test_store_access.py`, and `test_bug_917_*` in `crates/cli/tests/operations/audit_ranges.rs`.

**Cost.** `node check` waits up to 20 s for a silent store. Each upload to a directory reads that directory's mode.
