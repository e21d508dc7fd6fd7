# 113. One clock's error was added to delays again at each change of leader

- **Found by.** A trial of other systems' public bug reports.
- **How it showed.** With one clock 60 s ahead, a delay of 300 s ended after 28 s and 16 restarts.
- **Cause.** A new leader adds the calendar time since the last logged reading. A leader with the right time logged a lower reading again, so the fast node gained its error each time.
- **Fix.** While a shard has timers, the logged calendar time never falls behind the shard's clock. Without timers it returns to the leader's own, or one wild clock would keep downtime from counting for good.
- **Test.** `leader.TestAFastCalendarBringsADelayForwardOnlyOnce`.
