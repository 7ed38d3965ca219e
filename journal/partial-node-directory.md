# `add-node` left a partial directory

An independent model tester made `add-node` fail with `ENOSPC`. Its repetition exited with 0, but skipped the partial directory. The
directory is now written under another name and renamed. `init` and `add-node` also refuse port 0 and a repeated port, with which
a member could never be reached.

Tests: `added_node_gets_a_complete_directory_after_a_failed_attempt` and `validate_refuses_port_0_and_a_repeated_port`.
