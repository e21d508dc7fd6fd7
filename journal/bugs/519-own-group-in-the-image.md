# 519. After Kubernetes' `fsGroup`, a node refused its own folder

- **Found by** trying other systems' public bug reports here.
- **Cause.** A personal group is known by its entries in `/etc/passwd` and `/etc/group`, and the image had neither. Each mount undid the `chmod` that the refusal advised.
- **Fix.** The image has both files, and the refusal names `--trust-local-users`. Taking equal user and group numbers for a personal group was rejected, since on a shared machine they can be equal by chance.
- **Checked** once, with the static program and those two files in an otherwise empty root. The image itself was not built.
