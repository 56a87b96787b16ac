# `accept-credentials` said that nothing had changed when it had ended a restore

- **Found by** the control tester, a model, with five of nine record nodes back.
- **Cause.** The command looked only at the suspension of credentials, which ends before the wait for epochs does.
- **Fix.** It compares the status before and after. `--json` has the new field `has_ended_restore`.
- **Test.** `TestAcceptCredentialsReportsAnEndedRestore`.
