# An empty second daemon kept a live host's name

**Found by** an independent, model-run test of the fixes to restores, before any release had them.

**How it showed.** A live host [requested its name](bug-second-daemon-fences-unnamed-host.md) between a second daemon's registration and its start of service. That daemon never exited, and the live host's VMs could not move.

**Cause.** The session dropped what its watch showed until reports were enabled, and the request is written only once.

**Fix.** The session keeps the latest entry, and passes it on when reports start. A daemon that gives way while it starts also fences itself, as one that serves does.

**Cost.** None.

**Tests.** `test_duplicate_daemon_releases_a_name_that_was_requested_before_it_served` and `DuplicateSeesARequestFromBeforeItsReports`.
