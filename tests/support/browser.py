"""Drives headless Chromium through its DevTools pipe."""

import base64
import fcntl
import json
import os
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from support.waiting import wait_until

FLAGS = (
    "headless disable-gpu disable-quic no-first-run no-proxy-server disable-background-networking "
    "disable-component-update disable-sync remote-debugging-pipe"
)


class Browser:
    """One tab."""

    def __init__(self, command_descriptor: int, reply_descriptor: int) -> None:
        self._command_descriptor = command_descriptor
        self._reply_descriptor = reply_descriptor
        self._input = b""
        self._last_id = 0
        self._session: dict[str, str] = {}
        target = self.call_method("Target.createTarget", url="about:blank")
        self._session = self.call_method("Target.attachToTarget", flatten=True, **target)

    def call_method(self, method: str, **parameters: object) -> dict[str, Any]:
        self._last_id += 1
        command = {"id": self._last_id, "method": method, "params": parameters, **self._session}
        os.write(self._command_descriptor, json.dumps(command).encode() + b"\0")
        while True:
            while b"\0" not in self._input:
                chunk = os.read(self._reply_descriptor, 1 << 16)
                assert chunk, "chromium has exited"
                self._input += chunk
            text, self._input = self._input.split(b"\0", 1)
            reply = json.loads(text)
            if reply.get("id") == self._last_id:
                assert "error" not in reply, reply
                return dict(reply["result"])

    def evaluate_script(self, expression: str) -> Any:
        reply = self.call_method("Runtime.evaluate", expression=expression, returnByValue=True)
        assert "exceptionDetails" not in reply, reply
        return reply["result"].get("value")

    def open_page(self, url: str) -> None:
        self.call_method("Page.navigate", url=url)
        is_loaded = "document.readyState == 'complete' && location.protocol != 'about:'"
        wait_until(lambda: self.evaluate_script(is_loaded), "the page has loaded")

    def read_text(self, selector: str = "body") -> str:
        """Returns the visible text of the first element that matches, or an empty string."""
        element = f"document.querySelector({json.dumps(selector)})"
        return str(self.evaluate_script(f"{element}?.checkVisibility() ? {element}.innerText : ''"))

    def resize_window(self, width: int, height: int) -> None:
        self.call_method(
            "Emulation.setDeviceMetricsOverride", width=width, height=height, deviceScaleFactor=1, mobile=False
        )

    def save_screenshot(self, path: Path) -> None:
        path.write_bytes(base64.b64decode(self.call_method("Page.captureScreenshot")["data"]))


@contextmanager
def open_browser(profile_directory: Path) -> Iterator[Browser]:
    chromium = shutil.which("chromium")
    assert chromium, "chromium is not on PATH; `make test` installs it"
    flags = [f"--{flag}" for flag in FLAGS.split()] + (["--no-sandbox"] if os.geteuid() == 0 else [])
    (command_input, command_output), (reply_input, reply_output) = os.pipe(), os.pipe()
    # Chromium expects its ends as the descriptors 3 and 4, so the shell must not find them there.
    child_ends = [fcntl.fcntl(descriptor, fcntl.F_DUPFD, 10) for descriptor in (command_input, reply_output)]
    script = f'exec "$@" 3<&{child_ends[0]} 4>&{child_ends[1]}'
    command = ["bash", "-c", script, "bash", chromium, *flags, f"--user-data-dir={profile_directory}"]
    process = subprocess.Popen(command, pass_fds=child_ends, stderr=subprocess.DEVNULL)
    for descriptor in (command_input, reply_output, *child_ends):
        os.close(descriptor)
    try:
        yield Browser(command_output, reply_input)
    finally:
        os.close(command_output)
        os.close(reply_input)
        process.terminate()
        process.wait()
