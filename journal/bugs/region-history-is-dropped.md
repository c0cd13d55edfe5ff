# A region's history was dropped while its viewer was busy

Filed as `clients/region-history-is-dropped`.

**Found by** Independent test of the API and the clients, by a model.

**How it showed** After 8 s without acknowledging a picture, the second view listed 42 of 101 windows.

**Cause** A region lived for as long as someone asked about it, and a viewer that is two pictures ahead asks
nothing.

**Fix** A region's view keeps a question open that is never answered, and so costs no picture.

**Cost** Nothing.

**Test** `LiveStateTest.ARegionIsCountedWhileItsViewerIsBusy`.
