# A resumed export up to now failed its check

The API tester, a model, found it. With an end over 30 s ahead and a cut in the video's last bytes, `export` of one camera said that the file "was changed", in 4 of 4 runs.

Each attempt ended at its own "now", so the last fragment differed. The gateway now states that end in `Faircam-End-Time`, as it did for cases, and the command repeats it.
`TestExportUntilNowStatesTheEndThatSelectsItAgain` fails without the header. It costs nothing, and an older gateway behaves as before.
