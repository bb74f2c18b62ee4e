# The handshakes at the start of a drain

[Scheduling](scheduling.md#handshakes) has the earlier attempts.
