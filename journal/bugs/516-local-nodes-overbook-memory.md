# 516. Each node of a local cluster took three quarters of the memory limit

- **Found by** trying other systems' public bug reports here.
- **How it showed.** Under a mocked limit of 512 MiB, the three nodes of `dev` allowed themselves 1,152 MiB.
- **Fix.** The nodes are told how many they are, and divide the limit. Passing `--memory` was rejected, since a node keeps that flag, and would go on with its share after the limit had been raised.
- **What is left.** No node takes less than 128 MiB, and one that is started again by hand counts itself alone.
- **Test.** `server.TestTheDefaultMemoryFitsACgroup`.
