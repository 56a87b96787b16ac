# A failed action showed no error

Console 3, found by the console tester, a model. An acknowledgement that failed after the operator had selected another row left no message.

**Cause.** The error was state of a component that had unmounted. Arming, saving zones and probing had the same fault, and so had a closed
dialog while another was open.

**Fix.** `useAction` takes a description of each action. A failure after the unmount goes to a list above every screen, until it is
dismissed. That replaces the dialogs' own failure dialog.

**Test.** `web/e2e/alerts.test.ts`: "an action that fails after another alert was selected is reported".

**Cost.** None.
