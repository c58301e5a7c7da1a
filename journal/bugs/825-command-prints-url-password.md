# Bug 825: The commands accept a node URL with a password, and print and store that password

A model tester found it on 04284e4.

**How it showed.** While the node was down, the password of `--node http://user:PASSWORD@HOST:PORT` appeared in the error and in `nodes.json`.

**Cause.** `RawClient::new` checked only the scheme, and kept the unparsed text. The SDK quoted a URL with a query or an invalid port.

**Fix.** Both libraries refuse a URL with `@`, `?` or `#` before any error can quote it. Rust keeps the parsed URL. `--help` hides the value of `QLEDGER_NODES`.

**Cost.** Basic authentication through the URL, which no page documented, no longer works.

**Test.** `testing/system/clients/test_url_password_redaction.py`, and `test_bug_825_*` in `sdk/python/tests/test_sdk_connections.py`.
