# H4204: a service read a secret by asking for gzip

The server quoted the key that it refused, and the handler unpacked the response.

**Found by** a model that tested requests to the outside and had written none of the code.

**The cause.** A secret is struck from the bytes as they come, and a service could choose their form.

**The fix.** A request with a secret is sent with `Accept-Encoding: identity`, and is rejected if it has `Range`. A response that has a coding all the same is `NoReply`. So a service can no longer download a file in parts with a secret.

**The tests.** `webrules`: `TestARequestWithASecretAsksForAWholeAndPlainResponse`. `web`: `TestAPackedResponseToARequestWithASecretIsWithheld`.
