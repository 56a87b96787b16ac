# A service's feed went silent after a site's name was corrected

Found by the clients tester, a model.

Its user had got both names, as the manual said, and its token kept the old one.

- **Cause:** a token gets its user's sites at its creation. The manual did not say so, and its procedure omitted tokens.
- **Tried and reverted:** a mark with which new tokens without `sites` follow their user. `050efbe` released the opposite, and `TestTokenNeverExceedsItsUser` asserts it:
  a credential that was given to a service must not gain access when its user does.
- **Decision:** the behavior stays. The manual, the help and the OpenAPI document state it, and `user set` names each token that lacks a site which the user gets.
- **Test:** `TestAccessCommands`.
