"""Checks a recorded client history against docs/promises.md. It is written from spec/ and docs/ alone."""
