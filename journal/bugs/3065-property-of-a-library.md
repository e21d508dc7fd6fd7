# 3065. An assignment to a library's property is lost

- **Found by.** A tester of Python's functions.
- **How it showed.** `torch.backends.cudnn.deterministic = True` was false in every job, and so was the default device.
- **Cause.** Only `__dict__` was read, so both sides compared a missing value with a missing one.
- **Fix.** An attribute is read through its property, or through `__getattr__` if its class has `__setattr__`. PyTorch's default device and anomaly detection are known settings.
- **Test.** The program "a library's property", and `test_tensors_keep_their_memory_their_gradients_and_their_settings`, which needs PyTorch.
