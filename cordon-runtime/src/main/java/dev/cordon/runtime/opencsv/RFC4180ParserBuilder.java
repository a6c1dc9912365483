package dev.cordon.runtime.opencsv;

/** Stands in for the class of the same name. */
public class RFC4180ParserBuilder {
    private char separator = ',';

    public RFC4180ParserBuilder withSeparator(char newSeparator) {
        separator = newSeparator;
        return this;
    }

    public RFC4180Parser build() {
        return new RFC4180Parser(separator);
    }
}
