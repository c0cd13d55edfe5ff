# A running source did not resume after the credentials were replaced

**Found by.** A lead from other work on the project, which the test below confirmed.

**How it showed.** After the runbook's replacement of the credentials, a running source refused the ingests' certificates for good, though
its `client.toml` had been replaced. Its unsaved batches could only be lost, unless it had a spool.

**Cause.** Each new link took its token from the file as it then was, but the authority from the file as it was at the start.

**Fix.** Each new link takes all its credentials from the present file. So does the Kafka bridge's link for starting and stopping runs, which kept even the old token.

**Cost.** None. That file already said which hosts to trust with the token.

**Test.** `test_a_running_source_outlasts_the_clusters_credentials`.
