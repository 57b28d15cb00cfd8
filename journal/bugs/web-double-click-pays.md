# A double click on "Review payment" paid at once

**Found by** a tester, in Chromium. The warning about a repeated payment moved "Pay" under the pointer.

**Cause.** Every control took any click, also one that was aimed at the control that it had replaced. A double click on "Dismiss" also removed the next item.

**Fix.** One listener cancels the later clicks of a multiple click whose control or label has changed, on the whole page. That does not cover a user who clicks again just as a slow review appears, so a review's button and check boxes also ignore the pointer for 0.7 s after they appear, and the button after the total changes. The keyboard has no delay. A rule of "the pointer must move" was rejected: it would also ignore a user who has read the review.

**Test.** `web/test/wallet-clicks.ts`.
