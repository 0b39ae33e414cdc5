# K632: `recover` counts a node that has just started as absent

- **State:** open, not diagnosed
- **Found by:** the cluster suite
- **Test:** None; `test_resumed_node_does_not_outdate_recovered_image` showed it in 1 of 10 runs
- **Known issue:** On a busy machine, `recover` can report a node that has just started as absent, and stop without a change. Run it again.

## Symptom

Node 2 was paused, and node 3 had just started on an empty directory and answered `/v1/identity`. The survey of `recover` began in the same second, and
reported "1 of 3 nodes answer". Node 3 logged no error and no restart.
