# Review of the relay's code

A model that had not written `ruvo-node`, `ruvo-relay`, `ruvo-protocol` and `ruvo-push` followed one send from socket to
socket, and reread each caveat in `relay.toml` and the relay's manuals. It found no fault in the path of a send. The faults
were beside it: in requests, settings and certificates.

## Faults

Each of these four has a test that failed before its fix.

| Fault | Fix | Test |
|---|---|---|
| A paused node reverted a confirmed block. Push tokens and recovery records took the same path | [A fence](#late-requests) | `paused_node_does_not_revert_later_changes` |
| One node with an outdated `cluster.toml` expired acknowledged envelopes | [The longest retention applies](#retention) | `one_node_with_a_shorter_retention_expires_nothing` |
| With I/O threads, a stopping node exited before it wrote its last redirects, up to 50. The test failed in 3 of 3 runs | It waits for those threads | `sigterm_redirects_every_device_before_the_exit` |
| A certificate without client authentication passed `--check-config` and a reload, although peers refuse it at the next dial | It is checked in both roles | `node_certificate_needs_server_and_client_authentication` |

An earlier pass fixed the following, in a42aa12 and 12982f0. Its notes were lost, so these rows come from the commits.

| Fault | Fix | Test |
|---|---|---|
| A login with a replaced recovery key could still delete the account | The shard authorizes each request | `recovery_login_loses_its_access_when_the_key_is_replaced` |
| Small requests for a large record made a node allocate hundreds of megabytes in a round | A budget for answers | `small_requests_for_large_records_are_refused_beyond_a_budget` |
| The rate limit counted a group's body once, although each mailbox stores it | Once per recipient | `body_counts_once_per_recipient` |
| Rebuilding a device list took quadratic time | Linear, and charged per entry | None of its own |
| Peer connections outlived the withdrawal of their authority | A reload closes them | `reload_closes_only_the_links_of_a_withdrawn_authority` |
| An endless stream before a login could starve all key exchanges | At most 128 KiB | `endless_input_before_the_login_is_cut_off` |
| The record layer handled three kinds of alerts differently from RFC 8446 | Corrected | `record_layer_agrees_with_rustls` |

## Late requests

Sends, prekeys and device list entries have sequence numbers. `SetBlocked`, `SetPushToken` and `PutRecoveryRecord` had
none, since repeating one looked harmless. It is not once a contrary request lies between the copies: a node pauses with a
request in its socket buffer, the device repeats it elsewhere and makes another, and the node resumes. The simulator missed
that because its devices never unblock.

| Option | Verdict |
|---|---|
| The device numbers its changes | It must store the counter. Otherwise a new process reuses the number of a request in doubt, and its own is ignored |
| The node stamps a request with its replica's version | A node that catches up before it reads the socket stamps the old request as new |
| Order logins by log index or clock | Two logins can have the same index, and clocks can be wrong |
| **Each login names the login that made the device's last change** | Chosen. No change to devices; 16 bytes per connection, and two fields in a record that a login reads anyway |

The shard accepts a change from the last login with a higher request ID, or from a login that names it. Otherwise the node
closes the connection, and the next login reads the current value. The first version closed it after a timeout too. A shard
with a full disk drops `PutRecoveryRecord`, so its device would have logged in every 3 s.

Recovery logins have no such record and remain unordered. The SDK's devices make these requests with their own login. The
new fields default to 0 on existing disks, so the format's version is unchanged.

## Retention

The manual said to edit `retention` on every node. A machine that was rebuilt from an older copy of its directory then
expired envelopes by the old value, in every shard that it led. Time entries already needed a majority of the clocks. Now
they need the retention from a majority too, and take the longest. A leader asks for a value that it lacks, and a node
announces its own on each connection, so that a lower value applies when the last replica has restarted with it.

A retention in the controller's map would need no restart, and would survive a majority of outdated files. It was not
built: it changes the stored map and adds a command. It is the better design for the next change of that format.

## The own TLS record layer

The commit that added it mixed three changes, so its gain was unknown. A microbenchmark with 10,000 connections that were
cold in the caches, alternating, in 5 runs:

| | rustls | Own |
|---|---|---|
| A write | 2.1 to 2.4 µs | 0.8 to 1.0 µs |
| A read | 2.3 to 2.6 µs | 0.5 to 0.6 µs |

That is about 10.6 of 160 µs per operation, or 6.6%. The bar, set beforehand, was 2%, so the layer stays. A differential
test and a fuzz target compare it with rustls's. One fuzzing run found nothing in 248,000 inputs, and was interrupted.

## Libraries

| Assumption | Source | Holds |
|---|---|---|
| Keys can be extracted once no record is queued, with both sequence numbers. The caller must then update keys itself | rustls 0.23.49, `conn.rs` and `conn/kernel.rs` | Yes |
| A header has at most 14 bytes, an incomplete one consumes nothing, and reserved opcodes are errors. Masks, reserved bits and lengths are the caller's to check | tungstenite 0.30.0, `frame.rs` | Yes |
| The upgrade's parser returns the request's length, and the response checks the method, version and key | tungstenite 0.30.0, `server.rs` | Yes |
| A hang-up is reported with pending input, and a timeout below 1 ms is rounded up | mio 1.2.6, `epoll.rs` | Yes |

The uses of tokio, in the ingress, monitoring and push threads, were read but not compared with its source.

## Structure

`Session::get_replica` and `load_device` replace seven copies of a lookup. The router no longer moves its routes out of
itself to borrow them. Time entries have their own file. `duplicates` reports no repeated logic in the four crates.

The concurrent changes to leader discovery and the hot path were read as they landed. One had a cost: each tick visited
every held login, and one round released them all. e5f2b25 bounds both.

## Left alone

| Subject | Reason |
|---|---|
| `Node` is one structure with methods in 30 files | Each file has one job, but any may reach any field. Dividing it would rewrite the hot path |
| The monitoring port listens on all interfaces without authentication | It has only counts, and load balancers need it |
| 32 connections without a certificate can occupy the admin port, and logins have no rate limit | It costs time only. The manual restricts that port, and asks for a limit per address in front of the nodes |
| A gateway that answers 400 for one bad token loses the batch's other wake-ups. A waiting wake-up outlives a revocation | A wake-up has no content, and the envelope stays in its mailbox |
| `push.url` may be `http` | It has no default |
| One thread resolves all peers' names, so one slow name delays the other dials | The other side dials too |
| Certificates and sign-up tokens cannot be revoked | Replacing the authority is tested, and tokens expire |
