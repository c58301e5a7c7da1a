# Bug 936: `swap sign` refuses an operator key that has replaced the one in genesis

A model tester found it on 63476180. A validator of genesis could never prepare a declaration again.

**Cause.** The command works offline, and compared the key with genesis. Only `swap standing` had `--replaced-key`, and its error did not name the option.

**Fix.** Both commands share the check and the option, which the error names. Offline, a revoked key cannot be detected, so `swap sign` still signs with one.
It now names the command that checks the file at a node. Accepting every key was rejected: a wrong one would show only during a halt.

**Test.** `testing/system/governance/test_swap_with_replaced_operator_key.py`. **Cost.** None.
