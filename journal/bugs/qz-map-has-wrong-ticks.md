# A map of R(Qz) was drawn against a wrong axis

**Found by.** An independent test of scientific answers, by a model.

**How it showed.** The cell above a tick was up to 52% from that tick's Qz.

**Cause.** All cells were drawn equally wide. Even bins of wavelength are uneven in Qz. The last of a curve's joined cells may be narrower too, along any axis.

**Fix.** A curve's cells are drawn, pointed at and dragged over by their own edges.

**Weighed, and not built.** Moving the ticks instead would have crowded them at high Qz.

**Test.** `the cell above a tick holds its value`, in `web/tests/drawing.test.ts`.
