# MP4 export

A progressive MP4 needs its sample table or its total size first, so it takes two passes or memory that grows. Exports
are fragmented instead, with a seek index capped at 8,192 entries. One copy per frame gives 5.8 to 6.0 GB/s per core,
twelve times the goal, so nothing more was tried.

The boxes are written directly so that an SPS that a parser rejects cannot make recorded video impossible to export.

After a gap, an H.265 CRA picture takes its picture order count from the frames before the gap. The first fix was an
end-of-sequence NAL unit, and ffmpeg then dropped the two pictures still waiting for output (44 of 46 decoded).
Relabelling the picture as BLA decodes all 46.
