# A host never left an etcd learner

See [bug-useless-etcd-member.md](bug-useless-etcd-member.md).
