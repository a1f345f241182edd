# Falling back on other zones, types and markets

The order of the choices, and the rules for on-demand, [have since changed](spot-pools.md).

Nothing here has run on AWS. The mock's tokens and refusals are our reading of the API.

## The problem

With one type in one zone, a pool waits whenever that one runs out, which is common for Spot. But a launch whose answer is lost is repeated, perhaps by
another leader, and must buy nothing twice. EC2's client token guards against that only within a zone, and only for the very same request.

| Option | Why it lost, or won |
| --- | --- |
| The provider tries each choice within one call. | Zone A refuses, B launches, and the answer is lost. The repeat finds that A has room again, and buys the machines a second time. |
| The same, after looking for the token's tag. | Listings lag, so it only narrows that window. |
| One client token for all the types of a zone. | It would be safe if a refused request never used up its token. The documents that we read speak only of requests that succeed. |
| `CreateFleet` | It needs a launch template, and our user data differs for each launch. So each would have to make, and later delete, a version of one. |
| **The ledger picks the choice, and writes it into the token.** | The token is already recorded before the call, so no record changes, and one token is still one request. Only a sure refusal or a partial grant leads to the next choice. |

It costs a second for each refused choice, since launches are merged for that long, beside a boot of 30 to 90 s. The ledger stays with a choice that works,
and returns to the first after five minutes. It reports a shortage only after a whole round, or jobs would be told to wait while machines were to be had.

`tests/scheduler/test_fallback.py` moves the capacity every second, loses 60% of the answers and replaces the leader every five seconds. In 20 seeds the pool buys
exactly the machines that it needs.

## Smaller decisions

- **A zone's on-demand machines come before the next zone's Spot.** Ranks exchange messages at every step, so a second zone costs time as well as traffic.
- **Falling back on on-demand is off by default.** Those who set `spot` in an earlier release chose its price.
- **A rejected request does not fall back,** except for a type that a zone lacks. Otherwise a missing permission for Spot would silently buy on-demand machines for ever.
- **A zone that does not answer is not passed over.** Its launch may have been carried out.
- **Types are compared by name,** as generation, maker and size. That catches a slip early. The fingerprint still decides which machines a job may mix.
- **Roles needed no new code.** boto3 and the store's client already fetch and renew their keys. A test now shows it for the controller, against a mock of the metadata service.
