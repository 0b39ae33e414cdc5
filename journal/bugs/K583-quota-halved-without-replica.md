# K583: A quota is halved while the node that divides it is down

- **State:** fixed
- **Found by:** a model tester of the new [admission control](../admission.md); no release has it
- **Test:** None; the tester's reproduction was run again

Killing that node halved the tenant's rate, in one run. The quota now applies per node meanwhile.
