# 3372. A handler's wrong address passes for the cluster's trouble

This is [fixed](../bugs/3372-wrong-address-in-a-handler.md).
