package dev.tutti.integration;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The fenced code blocks of a Markdown file under {@code docs/}, in page order. */
record ManualPage(String name, List<CodeBlock> blocks) {
    static final Path REPOSITORY = Path.of("..").toAbsolutePath().normalize();
    private static final Path DOCS = REPOSITORY.resolve("docs");
    private static final Pattern CODE_BLOCK = Pattern.compile("(?ms)^ *```(\\w*)\n(.*?)^ *```$");

    record CodeBlock(String language, String text) {}

    /** @param name the path relative to {@code docs/} */
    static ManualPage read(String name) throws IOException {
        return new ManualPage(
                name,
                CODE_BLOCK
                        .matcher(Files.readString(DOCS.resolve(name)))
                        .results()
                        .map(match -> new CodeBlock(match.group(1), match.group(2)))
                        .toList());
    }

    static List<ManualPage> readAll() throws IOException {
        var pages = new ArrayList<ManualPage>();
        try (Stream<Path> files = Files.walk(DOCS)) {
            for (Path file : files.filter(path -> path.toString().endsWith(".md"))
                    .sorted()
                    .toList()) {
                pages.add(read(DOCS.relativize(file).toString()));
            }
        }
        return pages;
    }

    List<String> getCode(String language) {
        return blocks.stream()
                .filter(block -> block.language().equals(language))
                .map(CodeBlock::text)
                .toList();
    }

    @Override
    public String toString() {
        return name;
    }
}
