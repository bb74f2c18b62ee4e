# An old host served a fence with its old checks

See [bug-fence-guard.md](bug-fence-guard.md).
