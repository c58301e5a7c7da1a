# Bug 510: A reload installs an expired certificate

Found by an independent model tester.

**How it showed.** Every new connection then failed, and nothing reported it.

**Cause.** Only the key was compared with the certificate.

**Fix.** A reload refuses a certificate outside its validity period. The existing retry installs a successor once it is valid. A start accepts one, so that the validator still votes.

**Test.** The tests in `testing/system/deployment/test_tls_certificate_reload.py` fail on 04284e4.

**Cost.** A new dependency, `x509-parser`.
