"""Partial states (spec/executor-partial.md)."""
