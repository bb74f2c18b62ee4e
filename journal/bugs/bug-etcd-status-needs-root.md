# Hosts called a method of etcd that needs the role root

- **Found by** reading etcd's source. With authentication, `Maintenance/Status` is refused to other users in 3.4.43, 3.5.29 and 3.6.5, among others. A host would wait for ever, and advise a permission that it has.
- **Fix.** The check of an endpoint and the probe of a slow member are a serializable read of the prefix, which a member also answers by itself. Its header has the cluster's id and the term.
  The probe sets `hasleader`, so a member without a leader refuses it, and the store's revision replaces the applied index as the sign of progress.
- **Cost.** A member that applies only failed transactions shows no progress. Unlike the status, the read can wait for a commit of etcd's backend.
- **Test.** `test_hosts_need_only_the_documented_etcd_role` counts the methods that etcd 3.4.23 has served. None of those later versions was run.
