# K33: Any certificate of the nodes' CA is trusted as a node

- **State:** refuted
- **Found by:** reading the documents
- **Test:** None

## Cause

This is what TLS.1 promises. That CA signs only nodes, and no member is assumed to be malicious.
