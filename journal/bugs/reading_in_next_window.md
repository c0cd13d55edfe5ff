# A reading in a window's last half period was in the next frame

Filed as `sources/reading_in_next_window`.

**Found by.** It was a known weakness. An independent test of sources, by a model, showed it.

**How it showed.** At 5 Hz, 14 to 16 of 16 such readings were in the next complete frame.

**Cause.** The library closed each window half a period early, so that no frame waited for its round trip.

**Fix.** It closes the window as it ends by the source's clock, less the least delay of a tick.

**Cost.** The sensors' watermark comes up to half a period later, which is 8 ms at 60 Hz.

**Test.** `Stamps.InTheLastPulseOfAWindowStayInIt`, in `tests/source/stamping_test.cpp`.
