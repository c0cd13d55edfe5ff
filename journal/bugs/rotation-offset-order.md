# A rotation's `offset` is applied otherwise than in scippnexus (no bug)

**Found by** A reading of the NeXus reader, by a model, as a lead.

**How it showed** Halvard turns a point and then adds the offset. scippnexus 26.1.1 adds it first, in `Transform.build`.

**Cause** NXtransformations calls it "a fixed offset applied before the transformation", but defines a rotation as the matrix
`(R o; 0 1)`, which gives `R p + o`. Its example, "the mechanical offset from mounting the axis to its dependency", is the matrix's
reading too.

**Fix** None is needed: the matrix is the definition. The manual names the difference.

**Cost** Nothing.

**Test** `test_a_rotations_offset_is_added_after_it_has_turned` pins the order. It passed before, too.
