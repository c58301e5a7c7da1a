"""Rule version 4 (spec/execution-4.md). It reuses every rule of versions 1 to 3 that still holds."""
