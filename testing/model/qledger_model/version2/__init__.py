"""Rule version 2 (spec/execution-2.md). Each module extends the parent package's module of the same name."""
