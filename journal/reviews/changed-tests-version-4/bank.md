# Tests that the banking rules changed

None was changed because it failed under a fault. No limit, timeout or seed changed.

| Test | What changed | Why |
|---|---|---|
| `clearing-day`, and the checker's `clearing-day.tar.xz` | Each member also opens an account of a second asset, so its quota is 3. It pays on credit, gets a return, and settles net groups during the existing crashes. The fixture is recorded again, and `change_member_quota` skips its epoch without rules | The new rules need the same reconciliation |
| `version-4-bugs`, `testing/bugs/tests/version_4.rs` | The settings gain asset 1 and a suspended member. The unit test's triggers use the last accounts | Eight new seeded bugs |
| The vector `malformed` of version 4, and the reserved byte in `groups` | Kind 18 instead of 17, padding in a cancel instead of a transfer, and `is_net` 2 instead of 1 | V57 makes the former values valid |
| The differential runner under version 4 | A write set lowers entry counts from 2^42 on before the upgrade | V62 leaves such a state unspecified |
| `model_vectors.rs` | The unknown slot id has `from` 2^32 − 2 | 2^32 − 1 now keys credit and supply records |
| `test_version4.py`, `test_sdk_version_2.py` | The random genesis obeys V62. The expected statuses gain status 8 and omit 33, which the differential runner reaches. Version 2 has no `set_credit` | New kinds and statuses |
