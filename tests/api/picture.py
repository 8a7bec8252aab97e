"""Takes the picture in docs/images/status.png: python picture.py URL FILE [WIDTH]"""

import os
import shutil
import sys

from playwright.sync_api import expect, sync_playwright

url, file = sys.argv[1:3]
width = int(sys.argv[3]) if len(sys.argv) > 3 else 1280

with sync_playwright() as playwright:
    browser = playwright.chromium.launch(
        executable_path=os.environ.get("CHROMIUM") or shutil.which("chromium")
    )
    page = browser.new_page(viewport={"width": width, "height": 800}, device_scale_factor=1.5)
    page.goto(url)
    expect(page.locator("#results code").first).to_be_visible()
    page.fill("input[name=project]", "7")
    page.get_by_role("button", name="Look up").click()
    expect(page.locator("#answer .pill")).to_be_visible()
    page.screenshot(path=file, full_page=True)
