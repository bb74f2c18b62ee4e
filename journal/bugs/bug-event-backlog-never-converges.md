# A native guest with 280 MiB of unread completions never moved

Found by an independent, model-run test of handoffs. Its attempt ran rounds for ever.

The cause and the fix are in [bug-unread-completions-in-final.md](bug-unread-completions-in-final.md). Test: `test_unread_completions_move_before_the_cut`.
