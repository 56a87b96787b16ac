# Huge pages for the heap

**Problem.** A segment is 122 pages, and passes through five buffers. Every pass misses the TLB, which in a VM takes a nested page walk, and also displaces the entries of the code
that runs between passes. A record node spent 81 of its 1,130 µs for a camera-second on pinning those pages for direct I/O. Huge pages had been
[added, removed](buffer-memory.md) and [rejected again](recording-cpu.md#tried-and-not-kept), because `MADV_HUGEPAGE` lets a page fault compact memory, and had made threads queue for the memory map's lock in a storm.

| option | result |
| --- | --- |
| `MADV_HUGEPAGE` on pool buffers | 4% earlier, with the stalls above |
| `MADV_COLLAPSE` of the whole heap mapping, in the background | 2,982 / 2,671 and 3,005 / 2,638 µs with 300 main streams, or 11%. 6% more RSS. |
| **The same for frames that are three quarters resident, after the heap has grown** | 2,408 / 2,307 and 2,655 / 2,554 with 200, or 4%. 2% more RSS. |

Each pair ran at the same time on the same CPUs. The last row has a third fewer cameras on the same fixed costs, follows the codec's gain, and has some collapses within its measurement, so the
two rows do not show what the density rule costs. Collapsing takes 60 to 130 µs for a camera-second in a process's first 20 s, two thirds of it to clear the new pages.

- Only the background goroutine waits for compaction. It starts after 5 s with fewer than 4,096 page faults each. The first version waited for one calm second, and so took
  2.5 core-seconds of 16 cores in the middle of a reconnect storm, most of them for memory that the VM had never touched.
- It covers stacks and small objects too, and needs to know nothing about the allocator except that the heap is one mapping.
- A frame that Go has mostly returned to the system stays as it is.
- It gains nothing where `transparent_hugepage` is `always`, or before Linux 6.1. The machines here had `madvise`.
