"""Adds the shared library, its generated module and the module's type stub to the wheel."""

import runpy
import subprocess
import sysconfig
import tempfile
from pathlib import Path
from typing import Any

from hatchling.builders.config import BuilderConfig
from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class NativeModuleHook(BuildHookInterface[BuilderConfig]):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        self._output_directory = tempfile.TemporaryDirectory()
        output_directory, root = Path(self._output_directory.name), Path(self.root)
        subprocess.run([root.parent / "generate", "python", output_directory], check=True)

        generated_path = output_directory / "ruvo.py"
        adapt_module = runpy.run_path(str(root / "adapt_module.py"))["adapt_module"]
        module_source, stub_source = adapt_module(generated_path.read_text(encoding="utf-8"))
        generated_path.unlink()
        (output_directory / "_native.py").write_text(module_source, encoding="utf-8")
        (output_directory / "_native.pyi").write_text(stub_source, encoding="utf-8")

        build_data["force_include"] |= {str(path): f"ruvo/{path.name}" for path in output_directory.iterdir()}
        build_data["force_include"][str(root.parents[1] / "LICENSE")] = "ruvo/LICENSE"
        # ctypes loads the library, so one wheel serves every Python version.
        build_data["tag"] = "py3-none-" + sysconfig.get_platform().replace("-", "_").replace(".", "_")
        build_data["pure_python"] = False

    def finalize(self, version: str, build_data: dict[str, Any], artifact_path: str) -> None:
        self._output_directory.cleanup()
