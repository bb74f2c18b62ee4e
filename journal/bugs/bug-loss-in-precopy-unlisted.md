# A VM that was lost in pre-copy was not listed

See [bug-rejected-attempt-unrecorded.md](bug-rejected-attempt-unrecorded.md).
