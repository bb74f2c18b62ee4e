# A view from another reader made a live VM gone

- **Found by** the swarm, in one of a million seeds.
- **Symptom.** After a restore, a peer's call to a live VM ended with `outcome_unknown`.
- **Cause.** A retried fence of a dead host reached the restored directory before any host had started a new generation. The backup named that host as
  the VM's owner, so for a moment the record read as lost. Hosts do not act on such reads, but `Host::OfferView` took a view from any reader. The
  daemon offers only views of orphaned attempts, so only the swarm could reach this.
- **Fix.** `Host::OfferView` ignores a view of a gone VM. The swarm is unchanged.
- **Test.** `OfferedViewTest.ViewOfARestoredDirectoryDoesNotEndTheChannelsOfALiveVm`.
