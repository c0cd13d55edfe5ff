# Moving a member of etcd
