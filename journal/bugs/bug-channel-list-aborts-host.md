# `vm channels` ends a host that is short of memory

A model-run test found it. It has the cause and the fix of [large replies](bug-large-reply-aborts-host.md), and `test_short_host_refuses_a_long_channel_list` shows it.
