# 3050. A child's `done` with `delay_ms` was accepted, and the delay dropped

- **Found by** a tester of inputs.
- **How it showed.** The results were due at once. A `later` with `outs` was accepted too.
- **Cause.** All types of message share one list of keys.
- **Fix.** A job's answer is refused if it sets a key that only other messages have.
- **Test.** `workmsg.TestBadMessagesAreRefusedWithTheirCause`.
