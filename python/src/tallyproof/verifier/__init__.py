"""Checks evidence offline, as docs/evidence.md says to. It shares no code with the queriers."""
