# 1583. Calls repeat their draws from a generator of PyTorch

- **Found by.** The developer who fixed [1472](1472-late-draws-repeat.md).
- **How it showed.** Ten calls gave one number. With a local subclass of `random.Random`, `submit` raised an error of pickle.
- **Cause.** States were compared by the generator's pickle. A tensor's has its address, so nearly all differed, and a local class has none.
- **Fix.** Both kinds are asked for their state.
- **Test.** `test_a_generator_of_a_local_class_is_watched`, and `test_a_generator_of_pytorch_is_watched`, which runs only where PyTorch is installed.
