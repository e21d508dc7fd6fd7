# 1143. An unused native object refuses a call

- **Found by.** A tester of the fixes to Python.
- **How it showed.** A right result became `Invalid`, because a module had a fingerprint generator.
- **Cause.** The fix of 945 refused every such object within reach after the call.
- **Fix.** Only a use refuses: a touch, an error that names the placeholder, or a `TypeError` in code whose variables lead to it. That search ends after 500 objects, and a farther one gives the call the plain `TypeError`.
- **Test.** `test_a_native_object_refuses_only_the_call_that_uses_it`.
