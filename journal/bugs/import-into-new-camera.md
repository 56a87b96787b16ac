# A forgotten camera's spool was imported into a new camera with its ID

The second operator tester, a model, found it.

**Symptom.** A capture machine returned after its camera had been removed and forgotten, and the ID reused. The new camera listed video from an hour before its admission.

**Cause.** A spool file names only the camera's ID, and all time before a camera's first segment counted as a gap.

**Fix.** Gaps for imports start at most one keyframe distance before the admission. The older video is then discarded, as it is when the ID is unknown.

**Cost.** None.

**Test.** `TestVideoOfAForgottenCameraIsNotImportedIntoOneWithItsID`.
