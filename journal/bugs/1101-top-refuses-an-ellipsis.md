# 1101. Top refuses an ellipsis

- **Found by.** The tester of the clients.
- **How it showed.** `top` raised `Invalid` for `...` where `ANY` worked.
- **Cause.** `rank` looked only for `ANY`.
- **Fix.** It turns `...` into `ANY` first.
- **Test.** `test_top_takes_an_ellipsis_for_any`.
