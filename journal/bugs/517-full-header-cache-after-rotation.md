# Bug 517: A long-running client cannot read blocks from before a key rotation

A model tester found it on 04284e4.

**How it showed.** With 4,096 later headers cached, every read timed out, and accused correct nodes.

**Cause.** A full cache evicted its lowest header, which is the only link of the downward hash chain.

**Fix.** Both libraries evict in the order of insertion, and keep the head and the hash chain.

**Cost.** Up to `max_lifetime` further cached headers.

**Test.** `testing/system/light_client/test_header_cache_after_rotation.py` (extended), and `bug_517_*` in `test_sdk_state.py` and `client_former_keys.rs`.
