# Bug 505: An error quotes a secret key

Found by an independent model tester.

**How it showed.** A key file that was given as a configuration or a payment file, or a key given as an argument, was printed in the error.

**Cause.** TOML errors quote their line, the table reader listed the header's columns, and errors name their paths and arguments.

**Fix.** A configuration error gives the line's number and not its text. The table reader omits a column name of a token's length or more. Everything on standard error, usage errors included, passes `redact_keys`.

**Test.** The tests of `testing/system/deployment/test_secrets_in_error_messages.py` fail on 04284e4.

**Cost.** Usage errors have no colour, and a configuration error does not show its line's text.
