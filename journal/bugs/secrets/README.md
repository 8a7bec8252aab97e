# A secret could leak

Secret and public keys looked alike, and errors repeated their input.

These are fixed. [The index](../../README.md#open-bugs) lists the others.

| bug | found by |
|---|---|
| [Two keys, or two proposals, could share the files of one ceremony](ceremonies-share-a-secret.md) | a review, and a tester on real processes |
| [A core dump held the key](core-dump-holds-the-key.md) | a review |
| [An error printed the password of a URL that was in the wrong setting](error-quotes-a-password.md) | a review, and then a tester on real processes |
| [A second process with the last validator's key raised no alert](last-validators-key-raises-no-alert.md) | a review |
| [A share behind a symbolic link was logged as erased, and stayed](linked-share-is-not-erased.md) | a tester on real processes |
| [One in sixteen old key files passed for a public key](old-key-file-passes-for-a-public-key.md) | a review |
| [A password in a URL was shown everywhere, and sent nowhere](password-in-a-url.md) | a review, with the anchor log behind a proxy that wanted a password |
| [A key could be registered although its secret had been published by mistake](published-secret-is-registered.md) | a review |
| [Root ran a file of the validator's user before it was refused](root-runs-the-users-copy.md) | a tester on real processes |
| [A secret that was given in the wrong place was printed](secret-is-printed.md) | a review |
| [A secret key was taken for a public one, and published](secret-taken-for-public-key.md) | a review |
| [`keygen --show` refused a key in a file with no name](show-refuses-a-nameless-key.md) | a tester on real processes |
| [With `--rpc` forgotten, `relay` printed its endpoint's key](stray-url-shows-its-path.md) | a tester on real processes |
| [Anyone could test a guess at an open vote](guessed-vote-is-confirmed.md) | a review |
