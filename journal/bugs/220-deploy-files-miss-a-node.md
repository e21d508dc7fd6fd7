# 220. The example files missed the fourth node

**Found by** the tester of the operator's tools, by reading.

**How it showed.** Prometheus and HAProxy listed three nodes where the manual advises four, the alert on slow writes left out `settle`, and a Slurm job that was killed while it made the credentials would block all later ones.

**Cause.** The files were older than the advice and the operation. The credentials are five files, written one by one.

**Fix.** Both list a fourth node, which HAProxy may do without. The alert has `settle`. The script makes the credentials in another folder, and renames that.

**Tests.** The tests of the HAProxy and Slurm files run the new text. None covers the fourth node or the kill.

**Cost.** The HAProxy file needs HAProxy 2.4.
