# The Kafka publisher dropped a window for each 15 s of an outage

**Found by** Independent test of the clients and connectors, by a model.

**How it showed** The cluster was down for 17 s while a picture was being fetched. That window of that histogram was never published.

**Cause** Any failure to fetch a picture was taken for a final refusal.

**Fix** Only a refusal of the request itself is final. The publisher waits through no answer, 503, 429 and a token that is refused.

**Cost** A picture that gets 503 for good holds the later ones up, and the log says so.

**Test** `test_an_outage_of_the_gateways_costs_the_publisher_no_window`.
