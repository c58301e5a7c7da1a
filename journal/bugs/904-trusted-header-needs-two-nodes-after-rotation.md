# Bug 904: after a validator key rotation, a trusted header needs two nodes

A model tester found it. With a trusted header from over 2,048 blocks before a rotation, and one of two listed nodes down, every command and SDK call failed.

**Cause.** The client compared the block's hash with the trusted one, and then also required the two witnesses of K5.

**Fix.** The trusted hash replaces the witnesses, for that block and for the child of an epoch's last block. Their certificates and their parent link are still checked.
They are not cached, because the hash does not commit to the result. With the record of K6, a header of replaced keys needs only its hash, so later processes download no hash chain.

**Option not taken.** Without a record, dropping the hash chain within 2,048 blocks too. It shows that the stored history contains the trusted block, and needs one node.

**Tests.** `test_bug_904_*` in `crates/node/api/tests/api/client_former_keys.rs` and in `testing/system/light_client/test_trusted_header_of_replaced_keys.py`.

**Cost.** None.
