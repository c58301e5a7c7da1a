# Bug 1900: `own=true` without a member's token returns status 400

Schemathesis found it before a release.

**How it shows.** `GET /v1/blocks/0/receipts?own=true` matches the OpenAPI document, but returns `invalid_request` to a caller that is no member.

**Cause.** The route reported the token's scope as a malformed request.

**Fix.** It returns 403 `forbidden`, like every other refusal that depends on the scope.

**Test.** `test_api_passes_schemathesis` in `testing/api/test_api_conformance.py`.
