# Bug 825: The commands accept a node URL with a password, and print and store that password

**Open.** A model tester found it on 04284e4.

**How it showed.** `qledger balance 1 --node http://user:PASSWORD@HOST:PORT`, while that node is down, puts the password into its error and into `nodes.json` (3 of 3 runs). The SDK refuses such a URL.

**Cause.** `RawClient::new` (crates/client/src/raw.rs) checks only the scheme, and keeps the unparsed text. So it also accepts a query or a trailing space, with which every request fails.

**Suggested fix.** Refuse user information, a query and a fragment, and keep the parsed URL.

**Test.** `testing/regressions/test_bug_825_command_prints_url_password.py`, an expected failure.
