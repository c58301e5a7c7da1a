"""Checks a recorded client history against docs/internals/promises.md. It is written from spec/ and docs/ alone."""
