# A later crash became the loss of a finished drain

Found by an independent, model-run test of the operator's tools. This needed a drain whose status nobody had read at its end.

The cause and the fix are in [bug-drain-losses.md](bug-drain-losses.md). Test: `test_loss_after_the_end_of_an_unread_drain_is_not_its_loss`.
