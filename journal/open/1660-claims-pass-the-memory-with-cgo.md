# 1660. Large claims in many spaces took a small node past `--memory`

This is [fixed](../bugs/1660-claims-pass-the-memory-with-cgo.md).
