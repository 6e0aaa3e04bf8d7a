# A query node that reached only the log leader refused every token

Found by a model tester of request histories. The node was cut from the controllers and both followers, and failed every request
once its 4 s key lease had ended.

**Cause.** The lease needs the controller or a majority of a partition, and the log nodes were asked only over direct links.

**Fix.** After 200 ms without a majority, each replica is also asked through the other replicas. The handshake proves which node
answered, and responses are counted by node ID, so the quorum rule is unchanged. Trusting the leader alone lost: its copy of the
keys can be older than a confirmed rotation.

**Test.** `token_keys::read_the_keys_through_any_one_log_node`.

**Cost.** A query node that reaches a cut-off log majority only through a relay now shares that majority's ignorance of an
unconfirmed rotation, as one with direct links does.
