import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassFileVersion;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;

/*
 * Rewrites the jars in its arguments so that the JVM's AOT cache accepts their classes: it skips
 * signed jars, and classes without stack maps. Run by bin/build; see journal/launchers.md.
 */
void main(String[] jars) throws IOException {
  for (String jar : jars) {
    try (FileSystem archive = FileSystems.newFileSystem(Path.of(jar));
        Stream<Path> paths = Files.walk(archive.getPath("/"))) {
      ClassFile classFiles = createContext(archive);
      for (Path path : paths.toList()) {
        if (path.toString().matches("/META-INF/[^/]+\\.(SF|RSA)")) {
          Files.delete(path);
        } else if (path.toString().endsWith(".class")) {
          addStackMaps(classFiles, path);
        }
      }
    }
  }
}

ClassFile createContext(FileSystem archive) {
  ClassHierarchyResolver inArchive =
      ClassHierarchyResolver.ofResourceParsing(
          type -> {
            try {
              String name = type.descriptorString().replaceAll("^L|;$", "");
              return Files.newInputStream(archive.getPath(name + ".class"));
            } catch (IOException notInArchive) {
              return null;
            }
          });
  return ClassFile.of(
      ClassFile.StackMapsOption.GENERATE_STACK_MAPS,
      ClassFile.ClassHierarchyResolverOption.of(
          ClassHierarchyResolver.defaultResolver().orElse(inArchive)));
}

void addStackMaps(ClassFile classFiles, Path path) throws IOException {
  ClassModel model = classFiles.parse(path);
  if (model.majorVersion() < ClassFile.JAVA_6_VERSION) {
    ClassTransform setVersion =
        (builder, element) ->
            builder.with(
                element instanceof ClassFileVersion
                    ? ClassFileVersion.of(ClassFile.JAVA_6_VERSION, 0)
                    : element);
    Files.write(
        path,
        classFiles.transformClass(
            model,
            setVersion.andThen(ClassTransform.transformingMethodBodies(CodeTransform.ACCEPT_ALL))));
  }
}
