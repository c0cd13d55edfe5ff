# A new page gave readings from before a change of unit the new unit

**Found by** Independent test of the connectors and clients, by a model.

**How it showed** A sensor read 4 K, and its unit was changed to mK. A page that was opened within 600 windows
plotted and downloaded 4 mK.

**Cause** The page took readings by name, under the description that it had. It had no way to know from when
that held. The other way round, an open page showed new readings under the old unit for up to 5 s.

**Fix** The description gives its version, and for each sensor that replaced another the pulse `since` which
it holds. The page shows no value before that, and holds back the readings of a newer version until it has
fetched that.

**On the way** Dropping the readings of every older version would have needed no new field, but each
calibration would have emptied the plot.

**Cost** Two new fields in the API. After any change of the description, new readings are plotted up to 5 s
late, once.

**Test** "a new page gives no reading from before a change of unit in the new unit" in
`web/tests/description.test.ts`, and `web/tests/history.test.ts`.
