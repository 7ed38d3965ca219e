# Three commands that misled an operator

Independent model testers found them.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a split, the advised `rebuild-replica` cleared a finding of damage, and left the damage in the child | The finding was kept by shard ID, and the child shares its parent's keys | The child of a damaged replica counts as damaged too | `child_of_a_damaged_replica_counts_as_damaged` |
| While both authorities were trusted, which lasts until every app has updated, `add-node` and `issue-certificate` failed | The key had to belong to the first certificate, which is then the next authority's | The certificate that belongs to the key is the issuer | `old_authority_issues_certificates_while_the_next_one_precedes_it` |
| `check-restart` refused a safe node in 2 of about 45 calls while a silent node's replicas moved | The map changed during both of its surveys | It takes up to five. It still refuses, with that reason, if the map changes during each | Only the tester's script |
