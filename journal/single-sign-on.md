# Single sign-on

## Problem

A metro's staff are in a directory, and a person who leaves must lose access to video. Sessions here are signed and not stored, so that any gateway accepts them with all control nodes down. Single sign-on had to keep that.

## Decisions

| question | rejected | chosen |
| --- | --- | --- |
| Where a sign-in's state lives | A callback route with a cookie. It needs `SameSite=Lax` beside our strict cookie, and error pages of its own. | The tab keeps the state and the PKCE verifier, and posts the code to `POST /session`. The nonce is a hash of the verifier, so no gateway stores anything. |
| Whether such a user is stored | Only in the cookie. An admin could then neither see nor end one person's sessions, and layouts would have no owner. | A user document, written only at the first sign-in and when the groups change. |
| Where its access comes from | A copy of the role at sign-in, which outlives a change of the mapping. | It is computed from the groups at each request. |
| Several groups | The highest role on the union of all sites. A viewer of everything who operates one station would operate all. | The highest role, on the sites of the groups that have it. That person loses the view of the others, which is the safe error. |
| A person who has left | Refresh tokens, which need storage and the provider's availability. | The session is not renewed, and the user can own no token. The cost is a sign-in each day at a wall console, for which a local user is better. |
| A provider's name that a local user has | Linking them: whoever can choose a name at the provider would become that admin. | Refused. A name is bound to the issuer and subject. |

## Found while testing

- `oidc-provider` puts the profile's claims only in UserInfo, as the specification allows. So UserInfo is read when the ID token lacks a claim.
- After a sign-out, the provider's own session would sign the next person at that desk in as the previous one. The console then asks for `prompt=login`.

No commercial provider was tried.
