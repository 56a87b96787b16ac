# After a restore, a former site read a camera's later video

The operator tester, a model, found it. A camera had changed its site after the backup. The restore took the site from the backup until the camera's capture node
joined, and for good if the camera had been removed.

Record nodes had the video, but not the site. Their views now have the site and its history, and a merge keeps the version with the latest change of site. A camera that
only record nodes know keeps its sites too. `TestRecordReturnsAChangeOfSiteThatTheBackupLacks` fails without that, and the tester's script passes.

Cost: a change of site updates the views of the camera's record nodes. Records that were written under an older leader have no site.

The first version had a regression, which the control tester, a model, found: if the address had changed too, the backup's address was recorded under the new site. So was
the address of a removed camera that had been added again with another. A record has the times of changes of address, so such a camera now stays removed until a view or an
admin gives the address. `TestRestoreRecordsNoFormerAddressForANewSiteOrAfterItsRemoval` fails without that.
