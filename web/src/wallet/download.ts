export function downloadJson(fileName: string, text: string): void {
  const link = document.createElement("a");
  link.href = `data:application/json,${encodeURIComponent(text)}`;
  link.download = fileName;
  link.click();
}
