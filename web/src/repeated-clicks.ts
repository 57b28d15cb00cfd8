/**
 * The first click of a double click can replace its control, so the second would activate one that
 * the user has not seen. Cancels each such click on the page. A control that stays, such as a
 * pager's, still gets every click.
 */
export function cancelRetargetedClicks(): void {
  let firstControl: Element | null = null;
  let firstLabel: string | null | undefined;
  const handleClick = (event: MouseEvent) => {
    const control = (event.target as Element).closest("a, button, input, label, summary");
    if (event.detail <= 1) {
      [firstControl, firstLabel] = [control, control?.textContent];
    } else if (control && (control !== firstControl || control.textContent !== firstLabel)) {
      event.preventDefault();
      event.stopPropagation();
    }
  };
  addEventListener("click", handleClick, { capture: true });
}
