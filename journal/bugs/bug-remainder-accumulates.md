# After one unmoved round, a fast lab's update grew until the audit rejected it

Status: fixed

- **Found by:** a model-run tester of the audit.
- **How it showed:** One of four labs took 6 times the steps. After one round without a step, its clip factor fell from 0.2 to 0.04, and 13 to 18 rounds later its update was refused as `replay`. So was that of an equal lab after 40 such rounds. With 8 times the steps, the reason was `norm_too_large`.
- **Cause:** A regression from [publishing clipped carried work again](bug-carried-work-clipped.md). The remainder included each round's newly clipped work, and had no bound on its norm.
- **Fix:** There is a remainder only if at most a third of the weight was accepted in the last unmoved round. It lasts for at most 4 updates, and has at most one clip norm for each of them that is left.
- **Cost:** Most of the work of many unmoved rounds is dropped again.
- **Test:** None, because the client no longer [keeps a remainder](../client-schedule.md).
