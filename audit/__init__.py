"""The audit. See README.md."""
