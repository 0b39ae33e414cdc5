# K32: A cut-off node accepts a replaced password for up to 60 s

- **State:** refuted
- **Found by:** reading the documents
- **Test:** None

## Cause

This is what P8.4 promises: role changes apply on cut-off nodes within 60 s.
